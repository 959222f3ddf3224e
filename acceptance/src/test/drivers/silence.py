"""Outlasts the silence timeout of the proxy at sys.argv[1], makes the file sys.argv[2], and asks until it is paused."""

import os
import sys
import time
from pathlib import Path

from neo4j import GraphDatabase, Query
from neo4j.exceptions import ClientError, ServiceUnavailable

ENDLESS = "UNWIND range(1, 1000000) AS a UNWIND range(1, 1000000) AS b RETURN sum(a % b)"

driver = GraphDatabase.driver(sys.argv[1])
idle = driver.session(fetch_size=1).begin_transaction()
rows = idle.run("UNWIND [1, 2, 3] AS n RETURN n")
try:
    driver.session().run(Query(ENDLESS, timeout=6)).single()
    raise AssertionError("it ended")
except ClientError as error:
    assert "TimedOut" in error.code, error
assert rows.value() == [1, 2, 3]

Path(sys.argv[2]).touch()
try:
    while True:
        idle.run("RETURN 1").consume()
        time.sleep(0.05)
except ServiceUnavailable:
    print("gave up", flush=True)
    os._exit(0)
