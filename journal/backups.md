# Backups: rows never come back without their ledger
