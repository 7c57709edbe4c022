dataset: wallets
store: north
tables:
  wallets: {record_key: [id]}
  pockets: {record_key: [wallet_id]}
  coins: {record_key: [wallet_id]}
placement: {column: id, rule: modulo}
