package keystone.proxy.access;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Supplier;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Privilege.Target;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.read.ReadSpec;
import keystone.model.value.EdgeValue;
import keystone.query.graph.WriteGuard;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/** Holds each write of a transaction, and each name that it makes, against its current rights. */
public final class WriteRights implements WriteGuard {
  private final Clearance clearance;
  private final Supplier<Catalog> catalog;

  public WriteRights(Clearance clearance, Supplier<Catalog> catalog) {
    this.clearance = clearance;
    this.catalog = catalog;
  }

  @Override
  public void creating(VertexId vertex, PropertyMap row) {
    int key = catalog.get().keyProperty(vertex.label());
    PropertyMap written = key == Catalog.UNKNOWN ? row : row.with(key, true);
    if (isFree(vertex, written)) {
      return;
    }
    String carrier = carrierOf(vertex);
    List<String> labels = LabelMarks.labelsOf(vertex.label(), row, catalog.get());
    for (String label : labels.isEmpty() ? List.of(carrier) : labels) {
      if (!allows(Action.CREATE, carrier, label)) {
        throw Rights.forbidden("create " + Element.vertex(label));
      }
    }
    requireSettable(Element.vertex(carrier, labels), written);
  }

  @Override
  public void creating(EdgeValue edge) {
    if (!isFree(edge, edge.properties())) {
      require(Action.CREATE, elementOf(edge));
      requireSettable(elementOf(edge), edge.properties());
    }
  }

  @Override
  public void updating(
      VertexId vertex, Function<VertexId, List<String>> labels, PropertyMap patch) {
    if (!isFree(vertex, patch)) {
      requireUpdatable(elementOf(vertex, labels), patch);
    }
  }

  @Override
  public void updating(EdgeValue edge, PropertyMap patch) {
    if (!isFree(edge, patch)) {
      requireUpdatable(elementOf(edge), patch);
    }
  }

  @Override
  public void relabelling(VertexId vertex, String label, boolean present) {
    AuditedAccess audit = clearance.audited();
    if (audit != null) {
      audit.relabelling(label);
    }
    if (!isFree(vertex, PropertyMap.EMPTY)
        && !allows(present ? Action.SET_LABEL : Action.REMOVE_LABEL, carrierOf(vertex), label)) {
      throw Rights.forbidden((present ? "set" : "remove") + " the label '" + label + "'");
    }
  }

  /** The label's constraints would tell of the properties that they cover. */
  @Override
  public void gaining(VertexId vertex, List<String> labels, String label) {
    if (clearance.principal().readsAll && clearance.audited() == null) {
      return;
    }
    Catalog now = catalog.get();
    Element element = Element.vertex(carrierOf(vertex), labels);
    for (Unique unique : now.uniques()) {
      if (!unique.isDropped() && !unique.type().onEdges() && unique.subject(now).equals(label)) {
        if (!unique.properties().stream()
            .allMatch(each -> rights().allows(Action.READ, element, now.properties().name(each)))) {
          throw Rights.forbidden(
              "set the label '"
                  + label
                  + "', whose constraints cover a property that is hidden from it");
        }
        clearance.noteRead(Target.NODE, vertex.label(), unique.properties()::contains, now);
      }
    }
  }

  @Override
  public void deleting(VertexId vertex, Function<VertexId, List<String>> labels) {
    if (!isFree(vertex, null)) {
      require(Action.DELETE, elementOf(vertex, labels));
    }
  }

  @Override
  public void deleting(EdgeValue edge) {
    if (!isFree(edge, null)) {
      require(Action.DELETE, elementOf(edge));
    }
  }

  @Override
  public void deletingAnyEdge() {
    clearance.require(
        "delete a node with this many relationships, which takes the right to see and delete any relationship",
        rights ->
            rights
                .elements()
                .allMatch(element ->
                    rights.allows(Action.TRAVERSE, element, null)
                        && (element.target() == Privilege.Target.NODE
                            || rights.allows(Action.DELETE, element, null))));
    clearance.deletesEdges(ReadSpec.ANY_LABEL);
  }

  /** A name is never freed, and changes others' plans, so a refused write must not make one. */
  public void naming(SessionCommand.MakeTokens names) {
    for (String label : names.labels()) {
      requireNameable(label, label);
    }
    for (String type : names.types()) {
      clearance.require(Action.CREATE_NEW_RELATIONSHIP_TYPE, "make new relationship types");
      require(Action.CREATE, Element.edge(type));
    }
    for (String property : names.properties()) {
      if (LabelMarks.isMark(property)) {
        requireNameable(LabelMarks.carrierOf(property), LabelMarks.labelOf(property));
      } else if (!LabelMarks.isHidden(property)) {
        clearance.require(Action.CREATE_NEW_PROPERTY_NAME, "make new property names");
        if (rights()
            .elements()
            .noneMatch(element -> rights().allows(Action.SET_PROPERTY, element, property))) {
          throw Rights.forbidden("set the property '" + property + "'");
        }
      }
    }
  }

  private void requireNameable(String carrier, String label) {
    clearance.require(Action.CREATE_NEW_NODE_LABEL, "make new labels");
    if (!allows(Action.CREATE, carrier, label)
        && !allows(
            carrier.equals(label) ? Action.REMOVE_LABEL : Action.SET_LABEL, carrier, label)) {
      throw Rights.forbidden("write the label '" + label + "'");
    }
  }

  /** A patch that changes nothing still locks its element. */
  private void requireUpdatable(Element element, PropertyMap patch) {
    if (patch.size() == 0
        && rights()
            .properties()
            .noneMatch(any -> rights().allows(Action.SET_PROPERTY, element, any))) {
      throw Rights.forbidden("set properties of " + element);
    }
    requireSettable(element, patch);
  }

  private void requireSettable(Element element, PropertyMap properties) {
    for (int i = 0; i < properties.size(); i++) {
      String name = catalog.get().properties().name(properties.keyAt(i));
      if (!LabelMarks.isHidden(name) && !rights().allows(Action.SET_PROPERTY, element, name)) {
        throw Rights.forbidden("set the property '" + name + "' of " + element);
      }
    }
  }

  private void require(Action action, Element element) {
    if (!rights().allows(action, element, null)) {
      throw Rights.forbidden(action.words().toLowerCase(Locale.ROOT) + " " + element);
    }
  }

  private boolean allows(Action action, String carrier, String label) {
    return rights().allows(action, Element.vertex(carrier, List.of(label)), null);
  }

  /**
   * Notes a write of some properties, or with null of all, and returns whether it needs no check.
   */
  private boolean isFree(VertexId vertex, @Nullable PropertyMap properties) {
    clearance.noteWrite(Target.NODE, vertex.label(), properties);
    return clearance.principal().writesAll;
  }

  private boolean isFree(EdgeValue edge, @Nullable PropertyMap properties) {
    clearance.noteWrite(Target.RELATIONSHIP, edge.type(), properties);
    return clearance.principal().writesAll;
  }

  private Element elementOf(VertexId vertex, Function<VertexId, List<String>> labels) {
    String carrier = carrierOf(vertex);
    for (String label : clearance.principal().labelsDecidingWrites) {
      if (catalog.get().properties().token(LabelMarks.name(carrier, label)) != Catalog.UNKNOWN) {
        return Element.vertex(carrier, labels.apply(vertex));
      }
    }
    return Element.vertex(carrier);
  }

  private Element elementOf(EdgeValue edge) {
    return Element.edge(catalog.get().types().name(edge.type()));
  }

  private String carrierOf(VertexId vertex) {
    return catalog.get().labels().name(vertex.label());
  }

  private Rights rights() {
    return clearance.principal().rights;
  }
}
