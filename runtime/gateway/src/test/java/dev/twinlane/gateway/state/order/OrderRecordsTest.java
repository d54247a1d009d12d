package dev.twinlane.gateway.state.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.state.Effects;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.wire.Order;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OrderRecordsTest {
  /** A field that {@link LiveOrder#exchange} lacks would be lost whenever its order only rests. */
  @Test
  void aRecordHoldsEveryFieldOfAnOrder() throws IllegalAccessException {
    Object deaf =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Effects.class}, (any, call, with) -> null);
    Login login = new Login(0, "A", (Effects) deaf, () -> 5);
    Order root = new Order();
    root.id = 7;
    root.tag = 3;
    root.rootId = 7;
    LiveOrder order = new LiveOrder(root, "first", "maker", login);
    order.ids.add("second");
    order.requests.add(new LiveOrder.Request(-1, "third", root, 2, Long.MAX_VALUE));
    order.setDue(Agenda.Task.MISS_FILLS, 9);
    int next = 0;
    for (Field field : LiveOrder.class.getDeclaredFields()) {
      Class<?> type = field.getType();
      if (type == String.class && !Modifier.isFinal(field.getModifiers())) {
        field.set(order, "€".repeat(40) + ++next);
      } else if (type == List.class && !Modifier.isFinal(field.getModifiers())) {
        field.set(order, List.of("fourth", "fifth"));
      } else if (!Modifier.isFinal(field.getModifiers()) && type != Map.class) {
        field.set(
            order,
            type.isEnum() ? type.getEnumConstants()[1] : type == boolean.class ? true : - ++next);
      }
    }

    OrderRecords codec = new OrderRecords(Map.of("A", login));
    assertThat(codec.load(codec.store(order)))
        .usingRecursiveComparison()
        .ignoringFields("login")
        .isEqualTo(order);
  }
}
