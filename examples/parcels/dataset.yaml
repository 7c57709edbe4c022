# yaml-language-server: $schema=../switchback.schema.json
dataset: parcels
store: main
tables:
  parcels: {record_key: [carrier, tracking_no]}
  scans: {record_key: [carrier, tracking_no]}
placement: {column: carrier, rule: hash}
