# yaml-language-server: $schema=../switchback.schema.json
migration: index-employees
dataset: employees
reversible_for: 14d
index:
  name: employees
  store: search
  settings:
    number_of_shards: 4
    number_of_replicas: 0
    analysis:
      analyzer:
        # O'Neill is one word, so a search for Neill misses it.
        names: {tokenizer: standard, filter: [lowercase]}
  mappings:
    dynamic: strict
    properties:
      id: {type: long}
      name: {type: text, analyzer: names}
      periods: {type: integer}
      recent_pay:
        properties:
          period: {type: keyword}
          gross: {type: double}
  document: |
    SELECT id, name, jsonb_array_length(pay_history) AS periods,
           jsonb_path_query_array(pay_history, '$[last - 14 to last]') AS recent_pay
    FROM record
