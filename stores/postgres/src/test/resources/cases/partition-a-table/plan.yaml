dataset: {orders: [id]}
to:
  create: |
    CREATE TABLE sales (id bigint, placed date, total numeric, PRIMARY KEY (id, placed)) PARTITION BY RANGE (placed);
    CREATE TABLE sales_2025 PARTITION OF sales FOR VALUES FROM ('2025-01-01') TO ('2026-01-01');
    CREATE TABLE sales_2026 PARTITION OF sales FOR VALUES FROM ('2026-01-01') TO ('2027-01-01');
    CREATE TABLE sales_other PARTITION OF sales DEFAULT;
  tables: {sales: {record_key: [id]}}
  record: SELECT * FROM sales
