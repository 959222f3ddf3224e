"""Records three payments, exactly once, and finds the ring that they make.

With the neo4j package installed: python find_ring.py neo4j://127.0.0.1:7687
"""

import sys

from neo4j import GraphDatabase, Query
from neo4j.exceptions import ClientError

TRANSFER = """
MERGE (a:Account {id: $payer}) MERGE (b:Account {id: $payee})
CREATE (a)-[:TRANSFER {amount: 500}]->(b)
"""
RINGS = """
MATCH (a:Account {id: $id})-[:TRANSFER]->(b)-[:TRANSFER]->(c)-[:TRANSFER]->(a)
RETURN a.id + ' -> ' + b.id + ' -> ' + c.id AS ring
"""


def pay(driver, payment_id, payer, payee):
    """The key makes any repeat harmless: the driver's own retry, or a second run of this program."""
    try:
        driver.execute_query(Query(TRANSFER, metadata={"idempotencyKey": payment_id}), payer=payer, payee=payee)
    except ClientError as error:
        if error.code != "Neo.ClientError.Transaction.AlreadyApplied":
            raise


with GraphDatabase.driver(sys.argv[1]) as driver:
    driver.execute_query("CREATE CONSTRAINT IF NOT EXISTS FOR (a:Account) REQUIRE a.id IS KEY")
    pay(driver, "payment-1", "gus", "hal")
    pay(driver, "payment-2", "hal", "ivy")
    pay(driver, "payment-3", "ivy", "gus")
    for row in driver.execute_query(RINGS, id="gus", routing_="r").records:
        print(row["ring"])
