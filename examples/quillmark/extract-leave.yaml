# yaml-language-server: $schema=../switchback.schema.json
migration: extract-leave
dataset: leave_requests
reversible_for: 14d
to: {store: leave}
