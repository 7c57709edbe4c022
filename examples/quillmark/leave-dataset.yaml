# yaml-language-server: $schema=../switchback.schema.json
dataset: leave_requests
store: main
tables:
  leave_requests: {record_key: [employee_id, id]}
placement: {column: employee_id, rule: modulo}
