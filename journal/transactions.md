# Transactions
