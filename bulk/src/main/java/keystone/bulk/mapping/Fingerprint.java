package keystone.bulk.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import keystone.bulk.ImportRequest;
import keystone.bulk.table.InputFile;

/**
 * A digest that two processes share if they read the same files, wherever kept, in the same way.
 */
public final class Fingerprint {
  private Fingerprint() {}

  public static String of(ImportRequest request, Mapping mapping) {
    StringBuilder plan = new StringBuilder();
    plan.append(List.of(request.reading(), request.columns(), request.skipDanglingEdges()));
    mapping.lookups().spaces().forEach(space -> plan.append(List.of(space, space.idType())));
    for (Layout.Vertices file : mapping.vertices()) {
      plan.append(
          Arrays.asList(
              file.label(), file.moreLabels(), file.id(), file.idProperty(), describe(file)));
    }
    for (Layout.Edges file : mapping.edges()) {
      plan.append(List.of(file.type(), file.from(), file.to(), describe(file)));
    }
    return UUID.nameUUIDFromBytes(plan.toString().getBytes(UTF_8)).toString();
  }

  private static String describe(Layout file) {
    InputFile input = file.cells().file();
    return input.estimatedBytes()
        + " "
        + input.header()
        + input.folderValues()
        + " "
        + input.sampledChecksum();
  }
}
