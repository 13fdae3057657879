"""What is stored: durability, damage, backups, garbage and upgrades."""
