# yaml-language-server: $schema=../switchback.schema.json
service: leave
dataset: leave_requests
path: /employees/{key}/leave
backends:
  main: http://127.0.0.1:8081    # the monolith
  leave: http://127.0.0.1:8082   # the leave service
