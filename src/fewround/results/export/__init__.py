"""A fit as a tariff that other programs run: an SQL query, or a workbook."""
