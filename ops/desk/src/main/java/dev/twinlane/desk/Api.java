package dev.twinlane.desk;

import dev.twinlane.desk.http.Route;
import java.util.ArrayList;
import java.util.List;

/** The table of all routes. */
final class Api {
  private Api() {}

  static List<Route> routes(Desk desk) {
    List<Route> routes = new ArrayList<>();
    routes.addAll(Pages.routes());
    routes.addAll(new BoardRoutes(desk).routes());

    routes.addAll(new StatusRoutes(desk).routes());
    InventoryCache inventoryCache = new InventoryCache(desk);
    routes.addAll(new BookRoutes(desk, inventoryCache).routes());
    routes.addAll(new ExposureRoutes(desk, inventoryCache).routes());
    routes.addAll(new InsightRoutes(desk).routes());
    routes.addAll(new RecentOrders(desk).routes());
    routes.addAll(new CancelledRoutes(desk).routes());
    routes.addAll(new ControlRoutes(desk).routes());
    routes.addAll(new RepairRoutes(desk).routes());
    routes.addAll(new ReleaseRoutes(desk).routes());
    routes.addAll(new PlacementRoutes(desk).routes());
    routes.addAll(new MarketRoutes(desk).routes());
    routes.addAll(new VenueRoutes(desk).routes());
    routes.addAll(new SymbolRoutes(desk).routes());
    routes.addAll(new HaltRoutes(desk).routes());
    routes.addAll(new FleetRoutes(desk).routes());

    routes.addAll(new GroupRoutes(desk).routes());
    routes.addAll(new SignalRoutes(desk).routes());
    routes.addAll(new ShadowRoutes(System::nanoTime).routes());
    routes.addAll(new ManualRoutes(desk).routes());
    routes.addAll(new Reconciliation(desk, inventoryCache).routes());
    routes.addAll(new MonitorRoutes(desk).routes());

    routes.addAll(new AuditRoutes(desk).routes());
    routes.addAll(new StreamRoutes(desk).routes());
    routes.addAll(new LatestFills(desk).routes());
    routes.addAll(new AccessRoutes(desk).routes());
    return routes;
  }
}
