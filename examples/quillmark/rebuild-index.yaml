# yaml-language-server: $schema=../switchback.schema.json
migration: rebuild-index
dataset: employees
reversible_for: 14d
index:
  name: employees
  store: search
  settings:
    number_of_shards: 4
    number_of_replicas: 0
    analysis:
      tokenizer:
        # O'Neill is two words.
        name_parts: {type: char_group, tokenize_on_chars: [whitespace, punctuation]}
      analyzer:
        names: {tokenizer: name_parts, filter: [lowercase]}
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
