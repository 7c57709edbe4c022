# yaml-language-server: $schema=../switchback.schema.json
migration: parcels-to-shipments
dataset: parcels
reversible_for: 2 weeks
to:
  store: main
  create: |
    CREATE TABLE shipments (
      carrier text, number bigint, street text NOT NULL, city text NOT NULL,
      country text NOT NULL CHECK (length(country) = 2), weight_kg numeric(9, 3) NOT NULL,
      labels text[], PRIMARY KEY (carrier, number));
    CREATE INDEX ON shipments (country, city);
    CREATE TABLE shipment_events (
      carrier text, number bigint, step integer, depot text NOT NULL, happened_at timestamptz NOT NULL,
      PRIMARY KEY (carrier, number, step), FOREIGN KEY (carrier, number) REFERENCES shipments ON DELETE CASCADE);
  tables:
    shipments:
      record_key: [carrier, number]
      rows: |
        SELECT carrier, tracking_no AS number, split_part(address, '|', 1) AS street,
               split_part(address, '|', 2) AS city, split_part(address, '|', 3) AS country,
               to_kilograms(weight_grams) AS weight_kg, string_to_array(labels, ',') AS labels
        FROM record
    shipment_events:
      record_key: [carrier, number]
      rows: |
        SELECT r.carrier, r.tracking_no AS number, s.step, s.depot, s.scanned_at AS happened_at
        FROM record r, jsonb_to_recordset(r.scans) s(step integer, depot text, scanned_at timestamptz)
  record: |
    SELECT s.carrier, s.number AS tracking_no, concat_ws('|', s.street, s.city, s.country) AS address,
           to_grams(s.weight_kg) AS weight_grams, array_to_string(s.labels, ',') AS labels,
           (SELECT coalesce(jsonb_agg(jsonb_build_object('step', step, 'depot', depot, 'scanned_at', happened_at)
                                      ORDER BY step), '[]')
            FROM shipment_events e WHERE (e.carrier, e.number) = (s.carrier, s.number)) AS scans
    FROM shipments s
