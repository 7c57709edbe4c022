# yaml-language-server: $schema=../switchback.schema.json
migration: reshard
dataset: employees
reversible_for: 14d
to:
  store: wide   # five shards, where main has three
  placement: {column: id, rule: modulo}
