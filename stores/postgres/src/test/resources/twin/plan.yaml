dataset: {orders: [id], lines: [order_id], taxes: [order_id], stamps: [order_id]}
to:
  keep: [orders, lines, taxes, stamps]
  drop_at_contract: [orders.tags, lines.memo]
  create: |
    CREATE TABLE labels (order_id integer REFERENCES orders ON DELETE CASCADE, tag text, PRIMARY KEY (order_id, tag));
    CREATE TABLE memos (
      order_id integer, n integer, memo text NOT NULL, PRIMARY KEY (order_id, n),
      FOREIGN KEY (order_id, n) REFERENCES lines ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE FUNCTION touch_order() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN
      UPDATE orders SET note = note WHERE id IN (SELECT order_id FROM added);
      RETURN NULL;
    END $$;
    CREATE TRIGGER touch_order AFTER INSERT ON memos REFERENCING NEW TABLE AS added FOR EACH STATEMENT
      WHEN (current_user = 'application') EXECUTE FUNCTION touch_order();
  tables:
    labels: {record_key: [order_id], rows: 'SELECT id AS order_id, tag FROM record, unnest(tags) tag'}
    memos:
      record_key: [order_id]
      rows: SELECT r.id AS order_id, l.* FROM record r, jsonb_to_recordset(r.lines) l(n integer, memo text) WHERE l.memo IS NOT NULL
  record: |
    SELECT id, customer, note, size, place, ARRAY(SELECT tag FROM labels WHERE order_id = o.id ORDER BY tag) AS tags,
           (SELECT coalesce(jsonb_agg(jsonb_build_object('n', n, 'price', price, 'memo', m.memo) ORDER BY n), '[]')
            FROM lines LEFT JOIN memos m USING (order_id, n) WHERE order_id = o.id) AS lines
    FROM orders o
