package dev.switchback.examples.quillmark;

import dev.switchback.client.SwitchbackDataSource;

/** Ordinary SQL on {@code leave_requests}. Its pools lead to the routers' SQL port, and {@code forKey(employee)} picks one. */
final class LeaveApi {
    static final String DATASET = "leave_requests";

    private static final String LIST = "/employees/(\\d{1,18})/leave";
    private static final String ONE = LIST + "/(\\d{1,18})";

    private LeaveApi() {}

    static void serve(Web web, SwitchbackDataSource leave) {
        web.on(
                "GET",
                LIST,
                request -> Sql.reply(
                        leave.forKey(request.id(1)),
                        200,
                        "SELECT coalesce(json_agg(r ORDER BY id), '[]') FROM leave_requests r WHERE employee_id = ?",
                        request.id(1)));
        web.on(
                "POST",
                LIST,
                request -> Sql.reply(leave.forKey(request.id(1)), 201, """
                INSERT INTO leave_requests AS r (employee_id, first_day, days, reason)
                SELECT ?, body.* FROM json_to_record(?::json) body(first_day date, days integer, reason text)
                RETURNING to_json(r)""", request.id(1), request.body()));
        web.on(
                "PATCH",
                ONE,
                request ->
                        Sql.reply(leave.forKey(request.id(1)), 200, """
                UPDATE leave_requests r
                SET status = coalesce(body.status, r.status), note = coalesce(body.note, r.note), revision = revision + 1
                FROM json_to_record(?::json) body(status text, note text)
                WHERE employee_id = ? AND id = ?
                RETURNING to_json(r)""", request.body(), request.id(1), request.id(2)));
        web.on(
                "DELETE",
                ONE,
                request -> Sql.reply(
                        leave.forKey(request.id(1)),
                        200,
                        "DELETE FROM leave_requests r WHERE employee_id = ? AND id = ? RETURNING to_json(r)",
                        request.id(1),
                        request.id(2)));
    }
}
