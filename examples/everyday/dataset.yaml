# yaml-language-server: $schema=../switchback.schema.json
dataset: orders
store: main
tables:
  orders: {record_key: [id]}
  order_lines: {record_key: [order_id]}
  deliveries: {record_key: [order_id]}
