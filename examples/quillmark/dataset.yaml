# yaml-language-server: $schema=../switchback.schema.json
dataset: employees
store: main
tables:
  employees: {record_key: [id]}
placement: {column: id, rule: modulo}
