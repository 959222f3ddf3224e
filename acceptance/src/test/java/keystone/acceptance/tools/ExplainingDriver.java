package keystone.acceptance.tools;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Query;
import org.neo4j.driver.Result;
import org.neo4j.driver.Session;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.Values;
import org.neo4j.driver.summary.Plan;

/** A driver for a library, which notes the operators of each statement that the library runs. */
final class ExplainingDriver {
  /** Each is an operator and its statement. */
  final List<String> operators = new ArrayList<>();

  final Driver driver;

  ExplainingDriver(Driver real) {
    driver = watched(Driver.class, real);
  }

  private <T> T watched(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                return call(target, method, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  private @Nullable Object call(Object target, Method method, Object[] arguments)
      throws ReflectiveOperationException {
    if (method.getName().equals("run")) {
      Object[] explained = arguments.clone();
      String text = arguments[0] instanceof Query query ? query.text() : (String) arguments[0];
      explained[0] =
          arguments[0] instanceof Query query
              ? query.withText("EXPLAIN " + text)
              : "EXPLAIN " + text;
      Plan plan = ((Result) method.invoke(target, explained)).consume().queryPlan().orElseThrow();
      operatorsOf(plan).forEach(operator -> operators.add(operator + " in " + text));
    }
    return switch (method.invoke(target, arguments)) {
      case null -> null;
      case Session session -> watched(Session.class, session);
      case Transaction transaction -> watched(Transaction.class, transaction);
      case Object other -> other;
    };
  }

  private static Stream<String> operatorsOf(Plan plan) {
    return Stream.concat(
        Stream.of(plan.operatorType()),
        plan.children().stream()
            .filter(part -> !(plan.operatorType().equals("Union") && isOnlyForShortIds(part)))
            .flatMap(ExplainingDriver::operatorsOf));
  }

  /** No row takes such a part in a new cluster, whose edges all have long ids. */
  private static boolean isOnlyForShortIds(Plan part) {
    return part.children().isEmpty()
        ? Values.value("an id is short").equals(part.arguments().get("Details"))
        : isOnlyForShortIds(part.children().getFirst());
  }
}
