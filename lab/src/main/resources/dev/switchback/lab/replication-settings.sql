-- One statement a line. They take effect when the server restarts.
ALTER SYSTEM SET wal_level = logical
ALTER SYSTEM SET max_worker_processes = 64
ALTER SYSTEM SET max_wal_senders = 64
ALTER SYSTEM SET max_replication_slots = 64
ALTER SYSTEM SET max_logical_replication_workers = 48
ALTER SYSTEM SET wal_retrieve_retry_interval = '50ms'
