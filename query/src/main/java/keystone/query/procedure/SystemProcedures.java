package keystone.query.procedure;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.DatabaseName;
import org.jspecify.annotations.Nullable;

/** What tools ask to learn which server this is, and what it can do. */
final class SystemProcedures {
  /** The version of Neo4j whose protocol is spoken. Tools choose their features by it. */
  private static final String COMPATIBLE_VERSION = "5.26.0";

  static final List<Definition> ALL =
      List.of(
          Definition.of(
              Access.READ,
              "db.ping() (success: BOOLEAN)",
              "Answers, to show that the connection works.",
              _ -> Stream.of(List.of(true))),
          Definition.of(
              Access.READ_SYSTEM,
              "dbms.components() (name: STRING, versions: LIST<STRING>, edition: STRING)",
              "The version of Neo4j whose protocol is spoken.",
              _ -> Stream.of(List.of("Neo4j Kernel", List.of(COMPATIBLE_VERSION), "keystone"))),
          Definition.of(
              Access.READ,
              "db.info() (id: STRING OR NULL, name: STRING, creationDate: STRING OR NULL)",
              "The database's name.",
              _ -> Stream.of(Arrays.<@Nullable Object>asList(null, DatabaseName.DEFAULT, null))),
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.databases() (name: STRING, type: STRING, aliases: LIST<STRING>,"
                  + " access: STRING, currentStatus: STRING, default: BOOLEAN, home: BOOLEAN,"
                  + " options: MAP)",
              "What SHOW DATABASES calls.",
              call ->
                  Stream.of(
                      List.of(
                          DatabaseName.DEFAULT,
                          "standard",
                          DatabaseName.ALIASES,
                          "read-write",
                          "online",
                          true,
                          true,
                          FeedProcedures.options(call.catalog())))),
          Definition.of(
              Access.READ,
              "keystone.settings() (name: STRING, value: STRING, isDynamic: BOOLEAN,"
                  + " defaultValue: STRING, description: STRING)",
              "What SHOW SETTINGS calls. Tools look for Neo4j's, of which there is none here.",
              _ -> Stream.empty()),
          Definition.of(
              Access.READ,
              "keystone.procedures() (name: STRING, description: STRING, signature: STRING,"
                  + " argumentDescription: LIST<MAP>, returnDescription: LIST<MAP>, mode: STRING)",
              "What SHOW PROCEDURES calls.",
              _ -> Signatures.ofProcedures()),
          Definition.of(
              Access.READ,
              "keystone.functions() (name: STRING, description: STRING, signature: STRING,"
                  + " argumentDescription: LIST<MAP>, returnDescription: STRING, aggregating: BOOLEAN)",
              "What SHOW FUNCTIONS calls.",
              _ -> Signatures.ofFunctions()));

  private SystemProcedures() {}
}
