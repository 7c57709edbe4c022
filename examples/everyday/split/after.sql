-- Each query is true after contract.
SELECT note = 'Leave at the door' FROM order_notes WHERE order_id = 3;
