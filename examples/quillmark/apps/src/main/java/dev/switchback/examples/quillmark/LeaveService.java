package dev.switchback.examples.quillmark;

import dev.switchback.client.SwitchbackDataSource;
import java.io.IOException;

/** Leave requests alone, on the store {@code leave}. It can be started before that store has any table. */
public final class LeaveService {
    private LeaveService() {}

    public static void main(String[] arguments) throws IOException {
        Web web = new Web();
        LeaveApi.serve(
                web,
                SwitchbackDataSource.builder(Environment.client(), LeaveApi.DATASET)
                        .store("leave", Environment.pools("LEAVE_URLS"))
                        .build());
        web.listen(Environment.port());
    }
}
