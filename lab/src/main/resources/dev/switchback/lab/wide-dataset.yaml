dataset: employees
store: main
tables:
  employees: {record_key: [email]}
placement: {column: email, rule: hash}
