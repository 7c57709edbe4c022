# Your shards, in order, for `switchback store store.yaml`. Their passwords go in each agent's pgpass file.
name: main
shards:
  - postgresql://switchback@db-0.example.com:5432/hr?sslmode=verify-full&sslrootcert=/etc/switchback/db-ca.pem
  - postgresql://switchback@db-1.example.com:5432/hr?sslmode=verify-full&sslrootcert=/etc/switchback/db-ca.pem
