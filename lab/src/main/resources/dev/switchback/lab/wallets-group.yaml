dataset: wallets
store: north
group: all
